package dev.allot.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.immutables.value.Value;

/**
 * The style of the builders that are generated for records marked {@code @Value.Builder}. They hand
 * each value to the constructor as it is, with no copy, default or check.
 */
@Value.Style(
    builtinContainerAttributes = false,
    validationMethod = Value.Style.ValidationMethod.NONE,
    jacksonIntegration = false,
    jdkOnly = true,
    allowedClasspathAnnotations = SuppressWarnings.class)
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.TYPE)
public @interface Built {}
