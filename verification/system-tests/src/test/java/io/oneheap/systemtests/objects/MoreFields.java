package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;

/** Alice has the old version of each class. Bob and Carol have the new one, with more fields. */
abstract class MoreFields extends TwoVersions {
  static TestNode carol;

  @BeforeAll
  static void startCarol() {
    carol = CLUSTER.node();
  }

  void release(String name, String body, String... lines) throws Exception {
    deploy(alice, name, "{ public int id = 1; }");
    for (TestNode node : List.of(bob, carol)) {
      deploy(node, name, body.replaceFirst("\\{", "{ public int id = 1;"), lines);
    }
  }

  static Root<Box> madeBy(TestNode node) {
    Root<Box> root = share(Box::new);
    root.locked(node, box -> box.value = deployed.getConstructor().newInstance());
    return root;
  }

  static Object call(Box box, String method) throws Exception {
    try {
      return deployed.getMethod(method).invoke(box.value);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  static Object read(Box box, String field) throws Exception {
    return deployed.getField(field).get(box.value);
  }

  static void assertShows(Root<Box> root, TestNode node, String text) {
    root.on(node, box -> assertThat(box.value.toString()).isEqualTo(text));
  }
}
