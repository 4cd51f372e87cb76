/** The web page that every peer serves. Its files are this package's resources. */
package dev.allot.node.page;
