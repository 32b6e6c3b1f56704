package io.oneheap.spring;

import org.jspecify.annotations.Nullable;
import org.springframework.boot.SpringBootVersion;
import org.springframework.boot.autoconfigure.AutoConfigurationImportFilter;
import org.springframework.boot.autoconfigure.AutoConfigurationMetadata;

/**
 * The starter brings Spring Boot 4's module for sessions. Spring Boot 3 has all that built in, and
 * cannot run the module, so this keeps it out there.
 */
final class Boot3ImportFilter implements AutoConfigurationImportFilter {
  private static final String MODULE = "org.springframework.boot.session.";

  @Override
  public boolean[] match(@Nullable String[] names, AutoConfigurationMetadata metadata) {
    boolean boot3 = SpringBootVersion.getVersion().startsWith("3.");
    boolean[] kept = new boolean[names.length];
    for (int i = 0; i < names.length; i++) {
      String name = names[i];
      kept[i] = !(boot3 && name != null && name.startsWith(MODULE));
    }
    return kept;
  }
}
