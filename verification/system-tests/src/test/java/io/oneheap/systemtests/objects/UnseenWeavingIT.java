package io.oneheap.systemtests.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.jsontype.impl.LaissezFaireSubTypeValidator;
import com.google.common.reflect.TypeToken;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import io.oneheap.UnshareableException;
import java.beans.XMLEncoder;
import java.io.ByteArrayOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** Programs and libraries find classes as they were written. */
class UnseenWeavingIT extends TwoNodes {
  static class Fare implements IntSupplier {
    public int pence = 40;
    int[] zones = {1, 2};
    IntSupplier next;

    @Override
    public int getAsInt() {
      return pence;
    }
  }

  @Test
  void reflectionListsNothingThatTheAgentAdded() {
    alice.run(
        heap -> {
          assertThat(Fare.class.getInterfaces()).containsExactly(IntSupplier.class);
          assertThat(Fare.class.getGenericInterfaces()).containsExactly(IntSupplier.class);
          assertThat(Fare.class.getAnnotatedInterfaces()).hasSize(1);
          assertThat(Fare.class.getAnnotations()).isEmpty();
          assertThat(Fare.class.getDeclaredFields())
              .extracting(Field::getName)
              .containsExactlyInAnyOrder("pence", "zones", "next");
          assertThat(Fare.class.getDeclaredMethods())
              .extracting(Method::getName)
              .containsExactly("getAsInt");
          assertThat(Fare.class.getMethods()).hasSize(Object.class.getMethods().length + 1);
          assertThat(Stream.of(Fare.class).map(Class::getInterfaces).flatMap(Stream::of))
              .containsExactly(IntSupplier.class);
          assertThat((Object[]) Class.class.getMethod("getInterfaces").invoke(Fare.class))
              .containsExactly(IntSupplier.class);
          assertThat(TypeToken.of(Fare.class).getTypes().interfaces()).hasSize(1);
        });
  }

  @Test
  void aProxyIsNotStoredAsItsTarget() {
    share(Fare::new)
        .locked(
            bob,
            fare -> {
              Object proxy =
                  Proxy.newProxyInstance(
                      Fare.class.getClassLoader(),
                      Fare.class.getInterfaces(),
                      (self, method, arguments) -> method.invoke(fare, arguments));
              assertThatThrownBy(() -> fare.next = (IntSupplier) proxy)
                  .isInstanceOf(UnshareableException.class);
            });
  }

  @Test
  void aCollectionIsWrittenOutUnderTheJdksName() {
    Use<List<String>> check =
        seats -> {
          ObjectMapper typed =
              new ObjectMapper()
                  .activateDefaultTyping(
                      LaissezFaireSubTypeValidator.instance, ObjectMapper.DefaultTyping.NON_FINAL);
          assertThat(typed.writeValueAsString(seats))
              .isEqualTo("[\"java.util.ArrayList\",[\"7A\"]]");
          JsonSerializer<Object> masked = (value, type, context) -> new JsonPrimitive("hidden");
          assertThat(
                  new GsonBuilder()
                      .registerTypeAdapter(ArrayList.class, masked)
                      .create()
                      .toJson(seats))
              .contains("hidden");
          ByteArrayOutputStream xml = new ByteArrayOutputStream();
          try (XMLEncoder out = new XMLEncoder(xml)) {
            out.writeObject(seats);
          }
          assertThat(xml.toString(UTF_8))
              .contains("java.util.ArrayList", "7A")
              .doesNotContain("oneheap");
        };
    alice.run(heap -> check.accept(new ArrayList<>(List.of("7A"))));
    UnseenWeavingIT.<List<String>>share(() -> new ArrayList<>(List.of("7A"))).on(bob, check);
  }

  @Test
  @SuppressWarnings("JdkObsolete")
  void soIsAWrapperOrAView() {
    Maker<Object[]> all =
        () ->
            new Object[] {
              Collections.synchronizedList(new ArrayList<>(List.of("7A"))),
              Collections.synchronizedList(new LinkedList<>()),
              Collections.synchronizedMap(new HashMap<>()),
              Collections.synchronizedSet(new HashSet<>()),
              Collections.synchronizedCollection(new HashSet<>()),
              Collections.synchronizedNavigableMap(new TreeMap<>()),
              ConcurrentHashMap.newKeySet(),
              new ArrayList<>(List.of("7A")),
              new HashMap<>(Map.of("7A", "Ann")),
              new TreeSet<>(List.of("7A"))
            };
    List<String> plain = typedJsonOf(all.get()); // This JVM has no agent.
    alice.run(heap -> assertThat(typedJsonOf(all.get())).isEqualTo(plain));
    share(all).on(bob, shared -> assertThat(typedJsonOf(shared)).isEqualTo(plain));
  }

  private static List<String> typedJsonOf(Object[] collections) {
    ObjectMapper typed =
        new ObjectMapper()
            .activateDefaultTyping(
                LaissezFaireSubTypeValidator.instance, ObjectMapper.DefaultTyping.NON_FINAL);
    Stream<Object> views =
        Stream.of(
            ((List<?>) collections[7]).subList(0, 1),
            ((Map<?, ?>) collections[8]).keySet(),
            ((Map<?, ?>) collections[8]).values(),
            ((TreeSet<?>) collections[9]).descendingSet());
    return Stream.concat(Stream.of(collections), views)
        .map(each -> each.getClass().getName() + typed.valueToTree(each))
        .toList();
  }

  @Test
  @ExpectedToFail(
      value = "A library that was told so might read the JDK's empty fields",
      withExceptions = AssertionError.class)
  void aCollectionsClassIsExactlyTheJdks() {
    alice.run(heap -> assertThat(new ArrayList<>().getClass() == ArrayList.class).isTrue());
  }

  @Test
  void aGeneratorOfCodeIsGivenANameThatItCanCastTo() {
    alice.run(
        heap -> {
          Object users = ConcurrentHashMap.newKeySet();
          String internal = users.getClass().getName().replace('.', '/');
          assertThat(users).isInstanceOf(Class.forName(internal.replace('/', '.')));
        });
  }

  @SuppressWarnings("serial")
  static class Stub implements Serializable {}

  /** Looks for the member as Hessian does. */
  static class Serializer {
    static boolean replaces(Class<?> type) {
      return Stream.of(type.getDeclaredMethods()).anyMatch(m -> m.getName().equals("writeReplace"));
    }
  }

  @Test
  void aSerializableClassListsItsAdditionsOnlyForASerializer() {
    long version = ObjectStreamClass.lookup(Stub.class).getSerialVersionUID();
    alice.run(
        heap -> {
          assertThat(Stub.class.getDeclaredFields()).isEmpty();
          assertThat(Stub.class.getDeclaredMethods()).isEmpty();
          assertThat(Serializer.replaces(Stub.class)).isTrue();
          assertThat(ObjectStreamClass.lookup(Stub.class).getSerialVersionUID()).isEqualTo(version);
        });
  }

  /** What a serializer generates beside a class. */
  static class Access implements ToIntFunction<Object> {
    @Override
    public synchronized int applyAsInt(Object object) {
      Fare fare = (Fare) object;
      try {
        return fare.next == null ? ++fare.pence : fare.zones[1];
      } finally {
        Thread.onSpinWait();
      }
    }
  }

  @Test
  void anOldClassFileUsesSharedFieldsAndRefusesSharedArrays() {
    Root<Fare> root = share(Fare::new);
    root.locked(
        bob,
        fare -> {
          ToIntFunction<Fare> access = oldAccess();
          Fare unshared = new Fare();
          unshared.next = unshared;
          assertThat(access.applyAsInt(unshared)).isEqualTo(2);
          assertThat(access.applyAsInt(fare)).isEqualTo(41);
          fare.next = fare;
          assertThatThrownBy(() -> access.applyAsInt(fare)).hasMessageContaining("Java 7");
        });
    root.locked(alice, fare -> assertThat(fare.pence).isEqualTo(41));
  }

  @SuppressWarnings("unchecked")
  private static ToIntFunction<Fare> oldAccess() throws Exception {
    String name = UnseenWeavingIT.class.getName() + "$Access";
    ClassNode node = new ClassNode();
    new ClassReader(name).accept(node, ClassReader.SKIP_FRAMES);
    node.version = Opcodes.V1_5;
    node.nestHostClass = null;
    ClassWriter writer = new ClassWriter(0);
    node.name += "5";
    node.innerClasses.clear();
    node.methods.forEach(method -> method.localVariables = null);
    node.accept(writer);
    Class<?> old = MethodHandles.lookup().defineClass(writer.toByteArray());
    return (ToIntFunction<Fare>) old.getDeclaredConstructor().newInstance();
  }
}
