"""Compiles and runs programs that use the Java client."""

import os
import subprocess
from pathlib import Path

from support import TWINLOG


def get_java_class_path():
    """$TWINLOG_CLIENT_JAR defaults to twinlog-client.jar in the directory of $TWINLOG."""
    client_jar = os.environ.get("TWINLOG_CLIENT_JAR") or Path(TWINLOG).with_name("twinlog-client.jar")
    protobuf_jar = os.environ.get("PROTOBUF_JAR", "/usr/share/java/protobuf.jar")
    assert Path(client_jar).is_file(), f"$TWINLOG_CLIENT_JAR={str(client_jar)!r} is not a file"
    return f"{client_jar}:{protobuf_jar}"


def compile_java(output_directory, class_name, source):
    output_directory.mkdir(exist_ok=True)
    source_path = output_directory / f"{class_name}.java"
    source_path.write_text(source)
    subprocess.run(["javac", "-cp", get_java_class_path(), "-d", output_directory, source_path], check=True)


def run_java(directory, class_path, *arguments, environment=None, timeout_s=90):
    """Runs a JVM with 4 CPUs, whose temporary files and crash logs are in directory."""
    flags = ["-XX:ActiveProcessorCount=4", "-XX:-CreateCoredumpOnCrash", f"-Djava.io.tmpdir={directory}"]
    return subprocess.run(
        ["java", *flags, "-cp", class_path, *map(str, arguments)],
        cwd=directory,
        capture_output=True,
        text=True,
        timeout=timeout_s,
        env={**os.environ, **(environment or {})},
    )


def run_java_program(directory, class_name, source, arguments, variables):
    """Compiles and runs source, with all CPUs."""
    compile_java(directory, class_name, source)
    command = [
        "java",
        f"-Djava.io.tmpdir={directory}",
        "-cp",
        f"{directory}:{get_java_class_path()}",
        class_name,
        *arguments,
    ]
    return subprocess.run(
        command, cwd=directory, env=os.environ | variables, capture_output=True, text=True, timeout=90
    )
