package check;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** Copies an annotation, which is a dynamic proxy, by Java serialization. */
public class Proxies {
  @Retention(RetentionPolicy.RUNTIME)
  @interface Limit {
    int value();
  }

  @Limit(3)
  static class Marked {}

  static boolean isReadBack(Object original) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(original);
    }
    try (var in = new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray()))) {
      return original.equals(in.readObject());
    } catch (ClassNotFoundException e) {
      return false;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> Kit.expect("it is read back", isReadBack(Marked.class.getAnnotation(Limit.class))));
  }
}
