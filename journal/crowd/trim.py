"""Times clangd's edits, two of which trim its heap. It takes two minutes. Put the benchmark's guest.py before it, less its last line."""
def resident_mib(pid):
    return int(read(f"/proc/{pid}/statm").split()[1]) // 256


began = time.monotonic()
project = CPP("cpp")
for second in [20, 21, 22, 23, 63, 64, 65, 66, 126, 127, 128]:
    time.sleep(max(0, began + second - time.monotonic()))
    start = time.monotonic()
    project.edit(f"note_{second}")
    took = time.monotonic() - start
    print(f"at {second} s: {took * 1000:.0f} ms, {resident_mib(project.server.process.pid)} MiB", flush=True)
