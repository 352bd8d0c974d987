"""Each class loader of the Java client leaves native threads, descriptors and a copy of the library after `close`.

Steps:
1. 20 times: create a class loader with the client's jar, connect, send a payment, close the client and the loader.
2. Collect garbage for 75 s, so that the idle threads of the default executor end and the loaders are unloaded.
--control uses one class loader for all deployments.

Expected: the JVM does not crash, and at most 4 native threads of the client remain. Duration: about 90 s.
"""

import re

from java_support import compile_java, get_java_class_path, run_java
from support import IS_CONTROL, LocalCluster, report_result

APPLICATION_SOURCE = """
import static twinlog.client.Messages.*;
import java.util.List;
import twinlog.client.Client;

public class Application {
  public static void sendPayment(String endpoints, int index) {
    try (Client client = Client.connect(List.of(endpoints.split(",")))) {
      client.append(createAppend("payment-" + index, createBalanceChange("alice", 1, 0))).join();
    }
  }
}
"""
SERVER_SOURCE = """
import java.io.File;
import java.lang.ref.WeakReference;
import java.net.*;
import java.nio.file.*;
import java.util.*;

public class Server {
  static URLClassLoader createLoader(String classPath) throws Exception {
    List<URL> urls = new ArrayList<>();
    for (String entry : classPath.split(":")) urls.add(new File(entry).toURI().toURL());
    return new URLClassLoader(urls.toArray(new URL[0]), ClassLoader.getPlatformClassLoader());
  }

  static WeakReference<ClassLoader> deployApplication(String[] arguments, URLClassLoader shared, int index) throws Exception {
    URLClassLoader loader = shared != null ? shared : createLoader(arguments[0]);
    loader.loadClass("Application").getMethod("sendPayment", String.class, int.class).invoke(null, arguments[1], index);
    if (shared == null) loader.close();
    return new WeakReference<>(loader);
  }

  public static void main(String[] arguments) throws Exception {
    URLClassLoader shared = Boolean.parseBoolean(arguments[2]) ? createLoader(arguments[0]) : null;
    List<WeakReference<ClassLoader>> loaders = new ArrayList<>();
    for (int index = 0; index < 20; index++) loaders.add(deployApplication(arguments, shared, index));
    for (int second = 0; second < (shared == null ? 75 : 2); second++) {
      System.gc();
      Thread.sleep(1000);
    }
    int threadCount = 0;
    for (File task : new File("/proc/self/task").listFiles()) {
      threadCount += Files.readString(task.toPath().resolve("comm")).trim().equals("twinlog") ? 1 : 0;
    }
    long libraryCount = Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(".so (deleted)") && line.contains("r-xp")).count();
    System.out.println("threads=" + threadCount + " libraries=" + libraryCount
        + " loaders=" + loaders.stream().filter(loader -> loader.get() != null).count()
        + " descriptors=" + new File("/proc/self/fd").list().length + " "
        + Files.readAllLines(Path.of("/proc/self/status")).stream().filter(line -> line.startsWith("VmRSS")).findAny().get());
  }
}
"""

with LocalCluster(2, 1) as cluster:
    application_directory, server_directory = cluster.directory / "application", cluster.directory / "server"
    compile_java(application_directory, "Application", APPLICATION_SOURCE)
    compile_java(server_directory, "Server", SERVER_SOURCE)
    arguments = [f"{application_directory}:{get_java_class_path()}", ",".join(cluster.endpoints), IS_CONTROL]
    result = run_java(cluster.directory, server_directory, "Server", *arguments, timeout_s=115)
match = re.search(r"threads=(\d+).*", result.stdout)
report_result(
    "exit status 0, at most 4 native threads",
    f"exit status {result.returncode}, {match[0] if match else (result.stdout + result.stderr)[:500]}",
    result.returncode == 0 and int(match[1]) <= 4,
)
