"""Decides whether a result is valid, and formats it."""

from harness.cluster import Json

MAX_CONTROL = 1.1
MAX_DEFERRED_DELETION_SHARE = 0.05
MIN_DEPOT_READS_PER_READ = 0.9

CLASS_HEADER = "class       paused p50/p99  running p50/p99  added ms  ratio [90%]  control samples"
CLASS_FORMAT = ("{name:10} {paused_p50_ms:7.2f}/{paused_ms:<7.2f} {running_p50_ms:7.2f}/"
                "{running_ms:<7.2f} {added_ms:+7.2f} {ratio:5.2f} [{interval[0]:.2f}-"
                "{interval[1]:.2f}] {control:5.2f} {sample_count:7}")
LONGEST_FORMAT = "longest call {longest_ms:.0f} ms, idle {idle_longest_ms:.0f} ms"
RATIO_FORMAT = ("{ratio:.2f}x [{interval[0]:.2f}-{interval[1]:.2f}], {worst_class} "
                "{added_ms:+.2f} ms; control {control:.2f}; " + LONGEST_FORMAT)
POOLED_FORMAT = "In {cycle_count} windows: {mb_per_s:.0f} MB/s committed at " + RATIO_FORMAT
WINDOWS_FORMAT = POOLED_FORMAT + (
    "; {cpu_s_per_gb:.1f} CPU s/GB\n"
    "{copied_mb_per_s:.0f} MB/s were copied, but a pause discards the "
    "current copies; {abandoned_segment_count:.0f} segments resent\n"
    "While paused: {paused_core_count:.1f} cores, {paused_mb_per_s:.0f} MB/s of "
    "background writes, {deferred_deletion_share:.0%} of the deletion, "
    "{depot_reads_per_read:.1f} depot reads for each read")
STEP_FORMATS = {
    "windows": WINDOWS_FORMAT,
    "uninterrupted": "Uninterrupted: {mb_per_s:.0f} MB/s committed for {seconds:.0f} s at "
                     "{ratio:.2f}x (unpaired); " + LONGEST_FORMAT,
    "alone": "Without jobs: {mb_per_s:.0f} MB/s for {seconds:.0f} s; {cpu_s_per_gb:.1f} CPU s/GB"}


def list_void_reasons(windows: Json) -> list[str]:
    reasons = [f"{key}={windows[key]:.3f} exceeds {limit}" for key, limit in [
        ("control", MAX_CONTROL), ("deferred_deletion_share", MAX_DEFERRED_DELETION_SHARE)]
        if windows[key] > limit]
    if windows["depot_reads_per_read"] < MIN_DEPOT_READS_PER_READ:
        reasons.append(f"depot_reads_per_read={windows['depot_reads_per_read']:.2f} is below "
                       f"{MIN_DEPOT_READS_PER_READ}")
    return reasons


def format_classes(windows: Json) -> list[str]:
    return [CLASS_HEADER, *(CLASS_FORMAT.format(name=name, **row)
                            for name, row in windows["classes"].items())]


def format_pooled_result(windows: Json) -> str:
    lines = [*format_classes(windows), POOLED_FORMAT.format(**windows)]
    if windows["control"] > MAX_CONTROL:
        lines.append(f"VOID: control={windows['control']:.3f} exceeds {MAX_CONTROL}")
    return "\n".join(lines)


def format_result(result: Json) -> str:
    lines = format_classes(result["windows"]) if "windows" in result else []
    lines += [text.format(**result[step]) for step, text in STEP_FORMATS.items() if step in result]
    lines.append(f"{result['verified_bytes']:,} bytes verified")
    return "\n".join(lines + [f"VOID: {reason}" for reason in result["void_reasons"]])
