package twinlog.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The Rust client. Arrays other than keys are the encoded messages of {@code binding.proto}. */
final class NativeLibrary {
  static {
    loadLibrary();
  }

  private NativeLibrary() {}

  /** Registers a connection under {@code handle}. Returns null, or the error. */
  static native byte[] openConnection(long handle, byte[] options);

  /** Returns false if the connection is closed. */
  static native boolean submitCommand(long handle, byte[] command);

  /** Waits for completions. Returns null after the last one of a closed connection. */
  static native byte[] receiveCompletions(long handle);

  /** Returns -1 if the connection is closed. */
  static native int findGroup(long handle, byte[] key);

  /** Returns -1 if the connection is closed. */
  static native int getGroupCount(long handle);

  static native void closeConnection(long handle);

  private static void loadLibrary() {
    String platform = System.getProperty("os.name") + "-" + System.getProperty("os.arch");
    try (InputStream library = NativeLibrary.class.getResourceAsStream(platform + ".so")) {
      if (library == null) {
        throw new UnsatisfiedLinkError("twinlog-client.jar was not built for " + platform);
      }
      Path file = Files.createTempFile("twinlog", ".so").toAbsolutePath();
      try {
        try (OutputStream output = Files.newOutputStream(file)) {
          library.transferTo(output);
        }
        System.load(file.toString());
      } finally {
        Files.delete(file);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot copy the native library to java.io.tmpdir", error);
    }
  }
}
