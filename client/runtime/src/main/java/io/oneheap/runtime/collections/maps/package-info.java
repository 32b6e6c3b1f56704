/** Maps and sets, each in the slots of one object, and what they share with concurrent maps. */
@NullMarked
package io.oneheap.runtime.collections.maps;

import org.jspecify.annotations.NullMarked;
