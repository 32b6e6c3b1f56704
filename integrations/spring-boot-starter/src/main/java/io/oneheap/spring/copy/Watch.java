package io.oneheap.spring.copy;

import java.util.ConcurrentModificationException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/** Remembers the parts of every object in a copy, to notice a change that was made in place. */
public final class Watch {
  private final Object root;
  private final List<Seen> objects;

  /** One object, and the parts that it had. */
  static final class Seen {
    final Object object;
    final Shape shape;
    final @Nullable Object[] parts;

    Seen(Object object, Shape shape) {
      this.object = object;
      this.shape = shape;
      this.parts = shape.parts().apply(object);
    }

    private boolean hasChanged() {
      @Nullable Object[] now = shape.parts().apply(object);
      if (now.length != parts.length) {
        return true;
      }
      for (int i = 0; i < now.length; i++) {
        Object part = parts[i];
        if (part != now[i] && !(part != null && isPlain(part) && part.equals(now[i]))) {
          return true;
        }
      }
      return false;
    }
  }

  Watch(Object root, List<Seen> objects) {
    this.root = root;
    this.objects = objects;
  }

  public Object root() {
    return root;
  }

  /** Any thread may ask. Without the owner's lock, a yes can be about another thread's work. */
  public boolean hasChanged() {
    try {
      for (Seen seen : objects) {
        if (seen.hasChanged()) {
          return true;
        }
      }
      return false;
    } catch (ConcurrentModificationException changingNow) {
      return true;
    }
  }

  static boolean isPlain(Object value) {
    return value instanceof String || ClassUtils.isPrimitiveWrapper(value.getClass());
  }
}
