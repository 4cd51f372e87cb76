package dev.allot.node.api;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import dev.allot.env.Sealer;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Seals stored secrets with the pool key in use, which neither data folders nor backups hold. While
 * the key file has several keys, the pool's configuration gets each one wrapped in the others. So a
 * new key opens all that its forerunners sealed. Any thread may call this.
 */
public final class StoredSecrets implements Sealer {
  private static final int CACHED_CHARS = 1 << 20;
  private static final int CHARS_PER_ENTRY = 100;

  private final Supplier<SequencedMap<String, String>> file;

  /** In hex, by their ids: all that this process has had in its file, or has unwrapped. */
  private final Map<String, String> known = new HashMap<>();

  /** An array's elements repeat their variables, and to judge those takes longer than all else. */
  private final Cache<Map.Entry<String, String>, String> stored =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHED_CHARS)
          .<Map.Entry<String, String>, String>weigher(
              (variable, text) -> CHARS_PER_ENTRY + variable.getKey().length() + text.length())
          .build();

  private String keyOfStored = "";
  private List<String> wrapped = List.of();

  /** {@code file} gives the present keys in hex, by their ids. The first seals. */
  public StoredSecrets(Supplier<SequencedMap<String, String>> file) {
    this.file = file;
  }

  @Override
  public synchronized Map<String, String> seal(Map<String, String> variables) {
    Map.Entry<String, String> key = file.get().firstEntry();
    if (!key.getKey().equals(keyOfStored)) {
      keyOfStored = key.getKey();
      known.putAll(file.get());
      stored.invalidateAll();
    }
    Map<String, String> sealed = new LinkedHashMap<>(variables);
    sealed.replaceAll(
        (name, value) ->
            stored
                .asMap()
                .computeIfAbsent(
                    Map.entry(name, value),
                    _ -> Secrets.isSecret(name, value) ? encrypt(key, name, value) : value));
    return sealed;
  }

  @Override
  public synchronized Map<String, String> open(Map<String, String> variables) {
    if (variables.values().stream().noneMatch(value -> value.startsWith(PREFIX))) {
      return variables;
    }
    unwrap();
    return new LinkedHashMap<>(Maps.transformEntries(variables, this::decrypt));
  }

  /** Takes the wrapped keys of the latest configuration. */
  public synchronized void poolHas(List<String> wrappedKeys) {
    wrapped = wrappedKeys;
  }

  /** Whether any key of the file could be retired now, and no secret be lost. */
  public synchronized boolean isSettled() {
    unwrap();
    // A key that only this peer once had will never be wrapped.
    Set<String> ids = new HashSet<>(file.get().keySet());
    wrapped.forEach(each -> ids.add(idOf(each)));
    return wrapAll().filter(each -> ids.contains(idOf(each))).allMatch(wrapped::contains);
  }

  /** What the configuration should have. A retired key no longer opens any other. */
  public synchronized List<String> wanted() {
    unwrap();
    Stream<String> ofLostKeys =
        wrapped.stream().filter(each -> !known.containsKey(Sealer.keyOf(valueOf(each))));
    return Stream.concat(wrapAll(), ofLostKeys).sorted().toList();
  }

  private Stream<String> wrapAll() {
    return file.get().entrySet().stream()
        .flatMap(
            outer ->
                known.entrySet().stream()
                    .filter(inner -> !inner.equals(outer))
                    .map(
                        inner ->
                            inner.getKey() + encrypt(outer, inner.getKey(), inner.getValue())));
  }

  private void unwrap() {
    known.putAll(file.get());
    for (int before = 0; before < known.size(); ) {
      before = known.size();
      for (String each : wrapped) {
        String id = idOf(each);
        String key = known.containsKey(id) ? PREFIX : decrypt(id, valueOf(each));
        if (!key.startsWith(PREFIX)) {
          known.put(id, key);
        }
      }
    }
  }

  private static String idOf(String wrappedKey) {
    return wrappedKey.substring(0, wrappedKey.indexOf(PREFIX));
  }

  private static String valueOf(String wrappedKey) {
    return wrappedKey.substring(wrappedKey.indexOf(PREFIX));
  }

  /** Equal variables give equal texts, so that a queue's tasks still compress. */
  private static String encrypt(Map.Entry<String, String> key, String name, String value) {
    return PREFIX
        + key.getKey()
        + ":"
        + Secrets.encrypt(HexFormat.of().parseHex(key.getValue()), name, value);
  }

  private String decrypt(String name, String value) {
    String key = value.startsWith(PREFIX) ? known.get(Sealer.keyOf(value)) : null;
    try {
      return key == null
          ? value
          : Secrets.decrypt(
              HexFormat.of().parseHex(key), name, value.substring(value.indexOf(':') + 1));
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      return value;
    }
  }
}
