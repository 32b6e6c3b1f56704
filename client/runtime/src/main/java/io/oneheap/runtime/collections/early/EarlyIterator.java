package io.oneheap.runtime.collections.early;

import io.oneheap.runtime.collections.contents.Shell;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.ListIterator;

/** A plain collection's iterator, which throws once the collection is shared. */
@SuppressWarnings("JdkObsolete") // ConcurrentHashMap still hands out enumerations.
class EarlyIterator<E> implements Iterator<E>, Enumeration<E> {
  private final Iterator<E> plain;
  final Shell shell;

  EarlyIterator(Iterator<E> plain, Shell shell) {
    this.plain = plain;
    this.shell = shell;
  }

  @Override
  public final boolean hasNext() {
    boolean more = plain.hasNext();
    if (!more) {
      Early.requirePlain(shell);
    }
    return more;
  }

  @Override
  public final E next() {
    Early.requirePlain(shell);
    E next = plain.next();
    Early.requirePlain(shell);
    return next;
  }

  @Override
  public final void remove() {
    Early.requirePlain(shell);
    plain.remove();
    Early.requirePlainAfterWrite(shell);
  }

  @Override
  public final boolean hasMoreElements() {
    return hasNext();
  }

  @Override
  public final E nextElement() {
    return next();
  }

  static final class OfList<E> extends EarlyIterator<E> implements ListIterator<E> {
    private final ListIterator<E> positions;

    OfList(ListIterator<E> plain, Shell shell) {
      super(plain, shell);
      positions = plain;
    }

    @Override
    public boolean hasPrevious() {
      return positions.hasPrevious();
    }

    @Override
    public E previous() {
      E previous = positions.previous();
      Early.requirePlain(shell);
      return previous;
    }

    @Override
    public int nextIndex() {
      return positions.nextIndex();
    }

    @Override
    public int previousIndex() {
      return positions.previousIndex();
    }

    @Override
    public void set(E element) {
      positions.set(element);
      Early.requirePlainAfterWrite(shell);
    }

    @Override
    public void add(E element) {
      positions.add(element);
      Early.requirePlainAfterWrite(shell);
    }
  }
}
