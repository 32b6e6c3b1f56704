package io.oneheap.agent;

import io.oneheap.runtime.Installation;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;

/** Hands each class of the application to the weaver as it loads. */
final class Transformer implements ClassFileTransformer {
  private static final Module RUNTIME = Installation.class.getModule();

  private final Installation installation;
  private final Instrumentation instrumentation;
  private final Weaver weaver;

  Transformer(Installation installation, Instrumentation instrumentation) {
    this.installation = installation;
    this.instrumentation = instrumentation;
    this.weaver = new Weaver(installation.packages());
    // What sends the agent's own classes away is linked now. Once one of those were loading, that
    // would be a circularity, which the JVM remembers.
    if (!Reach.isNeverWoven(Type.getInternalName(Transformer.class))) {
      throw new IllegalStateException("The agent must not weave itself");
    }
  }

  @Override
  public byte @Nullable [] transform(
      Module module,
      @Nullable ClassLoader loader,
      @Nullable String given,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] classFile) {
    if (given != null && Reach.isNeverWoven(given)) {
      return redefined == ClassLoader.class ? LoaderWeaver.weave(classFile) : null;
    }
    String name = given;
    try {
      name = given != null ? given : new ClassReader(classFile).getClassName();
      if (loader != null && installation.packages().contain(name)) {
        installation.addLoader(loader);
        openToRuntime(module, name);
      }
      return weaver.weave(loader, name, classFile);
    } catch (RuntimeException | LinkageError | StackOverflowError e) {
      // The JVM ignores a transformer's exception and loads the class as it was, free to touch the
      // dead fields of shared objects. A class file that it rejects is the only way to refuse.
      System.err.printf(
          "OneHeap cannot weave %s, so loading it fails with a ClassFormatError: %s%n",
          String.valueOf(name).replace('/', '.'), e);
      return new byte[Long.BYTES];
    }
  }

  private void openToRuntime(Module module, String className) {
    String name = className.substring(0, className.lastIndexOf('/')).replace('/', '.');
    if (!module.isOpen(name, RUNTIME)) {
      instrumentation.redefineModule(
          module, Set.of(RUNTIME), Map.of(), Map.of(name, Set.of(RUNTIME)), Set.of(), Map.of());
    }
  }
}
