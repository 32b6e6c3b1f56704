package io.oneheap.runtime.spi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The weaver's mark on a class whose instances can be shared. Not for programs. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Woven {
  String GETTER_PREFIX = "oneheap$get$";
  String SETTER_PREFIX = "oneheap$set$";

  /** The resource that lists fields as local or shared, whatever their modifiers say. */
  String FIELDS_FILE = "META-INF/oneheap-fields.properties";

  /** Holds the handle of a shared instance, and until then its {@code Maker} or null. */
  String STATE_FIELD = "oneheap$state";

  /** A static flag, set before the first instance of the class or of a subclass is shared. */
  String IN_USE_FIELD = "oneheap$inUse";

  /** Returns the number by which the accessors of the first field name it. */
  int firstNumber();

  /** Returns the shared fields that the class declares, in the order of their numbers. */
  String[] fields();

  /** Returns the fields that stay on their node although they are not transient. */
  String[] localFields() default {};

  /** Returns the transient fields that stay on their node, though nobody has said that they may. */
  String[] watchedFields() default {};

  /** Returns those of the {@link #watchedFields} that a method sets if it finds them unset. */
  String[] lazyFields() default {};

  /** Returns the primitives and strings among the {@link #watchedFields} that it never uses. */
  String[] unusedFields() default {};

  /** Returns pairs with a space between: a lazy field, and a field that it is worked out from. */
  String[] cacheSources() default {};
}
