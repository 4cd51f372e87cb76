/** The web page that every peer serves. Its files are this package's resources. */
@org.jspecify.annotations.NullMarked
package dev.allot.node.page;
