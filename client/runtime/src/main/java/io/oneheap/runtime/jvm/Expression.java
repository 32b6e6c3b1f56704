package io.oneheap.runtime.jvm;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.V17;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;

/**
 * Code that gives a field its value with no branch, argument or {@code this}, and so can run apart
 * from its constructor. Not for programs.
 *
 * @param host the class that has the code
 */
public record Expression(Class<?> host, Field field, List<AbstractInsnNode> steps)
    implements Initializer {
  boolean hasCodeOf(Expression other) {
    return Arrays.equals(classFile(), other.classFile());
  }

  /** Tells whether it would give the same at any time, on any node. */
  public boolean isRepeatable(Predicate<@Nullable Object> isImmutable) {
    return new RepeatableCode(host, isImmutable).includes(steps);
  }

  /** Tells whether it only reads a static final field. */
  public boolean isFinalStatic() {
    return steps.size() == 1
        && steps.get(0) instanceof FieldInsnNode use
        && OwnCode.withSupertypes(host, use.owner)
            .flatMap(type -> type.fields.stream())
            .filter(each -> each.name.equals(use.name))
            .limit(1)
            .anyMatch(each -> (each.access & ACC_FINAL) != 0);
  }

  /** Returns a method that gives the value, boxed. The agent weaves it as any hidden class. */
  public MethodHandle compile() throws ReflectiveOperationException {
    // No other lookup may add to the nest of another loader's class, whose members may be private.
    Field trusted = PrivateFields.field(Lookup.class, "IMPL_LOOKUP");
    Lookup made =
        ((Lookup) requireNonNull(JdkInternals.peekStatic(trusted)))
            .in(host)
            .defineHiddenClass(classFile(), true, Lookup.ClassOption.NESTMATE);
    return made.findStatic(made.lookupClass(), "get", methodType(Object.class));
  }

  private byte[] classFile() {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    String name = Type.getInternalName(host) + "$InitializerOf$" + field.getName();
    writer.visit(V17, ACC_FINAL, name, null, "java/lang/Object", null);
    GeneratorAdapter code =
        new GeneratorAdapter(ACC_STATIC, Method.getMethod("Object get()"), null, null, writer);
    steps.forEach(step -> step.accept(code));
    code.valueOf(Type.getType(field.getType()));
    code.returnValue();
    code.endMethod();
    return writer.toByteArray();
  }
}
