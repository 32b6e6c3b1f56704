package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.UnshareableException;
import java.beans.XMLEncoder;
import java.io.ByteArrayOutputStream;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.MethodHandleDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The JDK's classes that reach fields by reflection on a program's behalf. */
@Tag("newer-java")
public class JdkReflectionIT extends TwoNodes {
  /** The encoder looks only at a public class. */
  public static class Coach {
    public int number;
    public int[] seats;

    static Coach first() {
      Coach coach = new Coach();
      coach.number = 5;
      coach.seats = new int[] {0, 7};
      return coach;
    }
  }

  @Test
  void anXmlEncodersListenerHearsThatAPublicFieldIsRefused() {
    share(Coach::first)
        .locked(
            bob,
            coach -> {
              List<Exception> heard = new ArrayList<>();
              try (XMLEncoder encoder = new XMLEncoder(new ByteArrayOutputStream())) {
                encoder.setExceptionListener(heard::add);
                encoder.writeObject(coach);
              }
              assertThat(heard).hasSize(2).hasOnlyElementsOfType(UnshareableException.class);
            });
  }

  private static Object useNumber(Kind kind, Object... arguments) {
    ClassDesc coach = ClassDesc.of(Coach.class.getName());
    ConstantDesc field = MethodHandleDesc.ofField(kind, coach, "number", ConstantDescs.CD_int);
    try {
      return ((MethodHandle) field.resolveConstantDesc(MethodHandles.lookup()))
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void aHandleFromADescriptorUsesTheSharedField() {
    Root<Coach> root = share(Coach::first);
    root.locked(
        bob, coach -> useNumber(Kind.SETTER, coach, 1 + (int) useNumber(Kind.GETTER, coach)));
    root.locked(alice, coach -> assertThat(coach.number).isEqualTo(6));
  }
}
