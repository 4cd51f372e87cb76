package dev.allot.exec.image;

import java.nio.file.Path;
import java.util.Map;

/**
 * An image on this peer.
 *
 * @param root no other image ever has this path, nor does a later copy of this one
 */
public record UnpackedImage(Path root, Map<String, String> variables) {}
