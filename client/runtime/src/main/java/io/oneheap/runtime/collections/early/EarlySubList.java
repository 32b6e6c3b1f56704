package io.oneheap.runtime.collections.early;

import io.oneheap.runtime.collections.contents.Shell;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.RandomAccess;

/** A plain ArrayList's sublist, which throws once the list is shared, also in mid-call. */
final class EarlySubList<E> extends AbstractList<E> implements RandomAccess {
  private final List<E> plain;
  private final Shell shell;

  EarlySubList(List<E> plain, Shell shell) {
    this.plain = plain;
    this.shell = shell;
  }

  @Override
  public int size() {
    return plain.size();
  }

  @Override
  public E get(int index) {
    E element = plain.get(index);
    Early.requirePlain(shell);
    return element;
  }

  @Override
  public E set(int index, E element) {
    return written(plain.set(index, element));
  }

  @Override
  public void add(int index, E element) {
    plain.add(index, element);
    Early.requirePlainAfterWrite(shell);
  }

  @Override
  public boolean addAll(Collection<? extends E> elements) {
    return written(plain.addAll(elements));
  }

  @Override
  public boolean addAll(int index, Collection<? extends E> elements) {
    return written(plain.addAll(index, elements));
  }

  @Override
  public E remove(int index) {
    return written(plain.remove(index));
  }

  @Override
  public void clear() {
    plain.clear();
    Early.requirePlainAfterWrite(shell);
  }

  @Override
  public Iterator<E> iterator() {
    return listIterator(0);
  }

  @Override
  public ListIterator<E> listIterator(int index) {
    return Early.listIterator(plain.listIterator(index), shell);
  }

  @Override
  public List<E> subList(int from, int to) {
    return new EarlySubList<>(plain.subList(from, to), shell);
  }

  private <T> T written(T result) {
    Early.requirePlainAfterWrite(shell);
    return result;
  }
}
