package check;

import java.nio.file.Files;
import java.nio.file.Path;
import org.hibernate.bytecode.enhance.spi.DefaultEnhancementContext;
import org.hibernate.bytecode.internal.BytecodeProviderInitiator;

/** Does to one class file what Hibernate's Maven and Gradle plug-ins do in a build. */
public class Enhance {
  public static void main(String[] args) throws Exception {
    var enhancer =
        BytecodeProviderInitiator.buildDefaultBytecodeProvider()
            .getEnhancer(new DefaultEnhancementContext());
    Path file = Path.of(args[0], args[1].replace('.', '/') + ".class");
    Files.write(file, enhancer.enhance(args[1], Files.readAllBytes(file)));
  }
}
