/** The settings that servers, nodes and commands share, and where they come from. */
@NullMarked
package io.oneheap.settings;

import org.jspecify.annotations.NullMarked;
