/** A peer as a real process. {@link dev.allot.node.Node} puts the parts together. */
package dev.allot.node;
