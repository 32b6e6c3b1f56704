/** The booking job on Spring Boot and Tomcat, with each booking in a web session. */
@NullMarked
package io.oneheap.web;

import org.jspecify.annotations.NullMarked;
