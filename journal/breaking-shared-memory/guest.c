// A guest that changes its heap in every way that we could think of, from several threads and processes, and checks each byte.
// GET /fuzz/SEED/STEPS, /verify and /sum answer with a checksum of what the heaps should hold. Build it with gcc -O2 -static -pthread.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { P = 4096, N = 16384, BRK = 1024, RUN = 8, THREADS = 3, KIDS = 2, WAYS = 22 };
typedef uint64_t u64;
static char *heap, *low;
static uint32_t ver[N]; // Version 0 is a page of zeros.
static _Atomic int busy[N / RUN], stop;
static _Atomic(char *) wrong;
static int kids[KIDS], isKid, only;

static char *at(int pg) { return pg < N - BRK ? heap + (size_t)pg * P : low + (size_t)(pg - (N - BRK)) * P; }
static u64 next(u64 *s) { u64 z = *s += 0x9e3779b97f4a7c15; z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9; z = (z ^ z >> 27) * 0x94d049bb133111eb; return z ^ z >> 31; }
static void bytes(int pg, void *to) { u64 s = (u64)pg << 32 | ver[pg]; for (int i = 0; i < P / 8; i++) ((u64 *)to)[i] = ver[pg] ? next(&s) : 0; }
static void fail(const char *what, int pg, int way) { char *s; asprintf(&s, "WRONG %s page %d way %d errno %d kid %d", what, pg, way, errno, isKid); if (!wrong) wrong = s; }
static void check(int pg, const char *when, int way) { char b[P]; bytes(pg, b); if (memcmp(b, at(pg), P)) fail(when, pg, way); }
static void fresh(int pg, void *to, u64 *s) { ver[pg] = next(s) | 1; bytes(pg, to); }
static void verify(const char *when) { for (int pg = 0; pg < N; pg++) check(pg, when, -1); }
static __thread volatile int signalled;
static void onSignal(int n, siginfo_t *i, void *c) { signalled = i->si_signo == n && i->si_code == SI_TKILL && i->si_pid == getpid(); }
static int nothing(void *p) { return 0; }
static void *dieHolding(void *m) { pthread_mutex_lock(m); return 0; }

#define MUST(x) do { if (!(x)) fail(#x, pg, way); } while (0)
// change works on a run of pages that the caller has locked.
static void change(int first, u64 *s) {
	int way = only >= 0 ? only : next(s) % WAYS, pg = first + next(s) % RUN, e[2];
	char b[RUN * P], *p = at(pg);
	if (only < -1 && -only >> way & 1) way = 0;
	if (next(s) % 8) for (int i = 0; i < RUN; i++) check(first + i, "before", way);
	switch (way) {
	case 0: fresh(pg, p, s); break;
	case 1: pipe(e); fresh(pg, b, s); write(e[1], b, P); MUST(read(e[0], p, P) == P); close(e[0]); close(e[1]); break;
	case 2: socketpair(AF_UNIX, SOCK_DGRAM, 0, e); fresh(pg, b, s); write(e[1], b, P); MUST(recv(e[0], p, P, 0) == P); close(e[0]); close(e[1]); break;
	case 3: case 4: {
		int f = memfd_create("f", 0);
		for (int i = 0; i < RUN; i++) fresh(first + i, b + i * P, s);
		write(f, b, sizeof b);
		struct iovec v[] = {{at(first), 5000}, {at(first) + 5000, sizeof b - 5000}};
		if (way == 3) MUST(preadv(f, v, 2, 0) == sizeof b);
		else {
			aio_context_t c = 0; struct io_event ev;
			struct iocb cb = {.aio_lio_opcode = IOCB_CMD_PREAD, .aio_fildes = f, .aio_buf = (u64)at(first), .aio_nbytes = sizeof b}, *l = &cb;
			MUST(!syscall(SYS_io_setup, 1, &c) && syscall(SYS_io_submit, c, 1, &l) == 1);
			long got;
			while ((got = syscall(SYS_io_getevents, c, 1, 1, &ev, 0)) < 0 && errno == EINTR) {}
			MUST(got == 1); MUST(ev.res == sizeof b);
			syscall(SYS_io_destroy, c);
		}
		close(f); break; }
	case 5: { fresh(pg, b, s); struct iovec l = {b, P}, r = {p, P}; MUST(process_vm_writev(getpid(), &l, 1, &r, 1, 0) == P); break; }
	case 6: MUST(!madvise(p, P, MADV_DONTNEED)); ver[pg] = 0; break;
	case 7: madvise(p, P, MADV_FREE); fresh(pg, p, s); break;
	case 8: MUST(mmap(p, P, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == p); ver[pg] = 0; break;
	case 9: { // The kernel writes a page that the process may only read.
		mprotect(p, P, PROT_READ); check(pg, "protected", way);
		int f = open("/proc/self/mem", O_RDWR); fresh(pg, b, s); MUST(pwrite(f, b, P, (off_t)p) == P); close(f);
		check(pg, "poked", way); mprotect(p, P, 3); break; }
	case 10: { // A signal's frame.
		stack_t st = {.ss_sp = at(first), .ss_size = RUN * P}, off = {.ss_flags = SS_DISABLE};
		signalled = 0; MUST(!sigaltstack(&st, 0)); syscall(SYS_tgkill, getpid(), gettid(), SIGUSR1); MUST(signalled); sigaltstack(&off, 0);
		for (int i = 0; i < RUN; i++) fresh(first + i, at(first + i), s);
		break; }
	case 11: { fresh(pg, b, s); pid_t c = vfork(); if (!c) { memcpy(p, b, P); _exit(0); } waitpid(c, 0, 0); break; }
	case 12: { // The kernel stores and clears a child's id.
		int c = clone(nothing, b + sizeof b, CLONE_VM | CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID | SIGCHLD, 0, p, 0, p + 8);
		MUST(*(volatile int *)p == c); waitpid(c, 0, 0); MUST(*(volatile int *)(p + 8) == 0); fresh(pg, p, s); break; }
	case 13: { // A robust mutex is put there by the kernel, and its owner dies.
		pthread_mutex_t m; pthread_mutexattr_t a; pthread_t t;
		pthread_mutexattr_init(&a); pthread_mutexattr_setrobust(&a, PTHREAD_MUTEX_ROBUST); pthread_mutex_init(&m, &a);
		pipe(e); write(e[1], &m, sizeof m); read(e[0], p, sizeof m); close(e[0]); close(e[1]);
		pthread_create(&t, 0, dieHolding, p);
		while (!(*(volatile int *)p & FUTEX_OWNER_DIED)) sched_yield();
		MUST(pthread_mutex_lock((void *)p) == EOWNERDEAD); pthread_mutex_consistent((void *)p); pthread_mutex_unlock((void *)p);
		pthread_join(t, 0); fresh(pg, p, s); break; }
	case 14: { // Code is put there by the kernel, and run often enough for its system call to be patched.
		unsigned char code[] = {0xb8, SYS_getppid, 0, 0, 0, 0x0f, 0x05, 0xc3};
		mprotect(p, P, 7); check(pg, "executable", way);
		pipe(e); write(e[1], code, sizeof code); read(e[0], p, sizeof code); close(e[0]); close(e[1]);
		for (int i = 0; i < 3; i++) MUST(((long (*)(void))p)() == getppid());
		mprotect(p, P, 3); fresh(pg, p, s); break; }
	case 15: { // The run moves away and grows, is written there by the kernel, and comes back.
		char *away = mmap(0, 2 * sizeof b, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		if (mremap(p, P, 2 * P, MREMAP_MAYMOVE | MREMAP_FIXED, away) == away) {
			bytes(pg, b); MUST(!memcmp(b, away, P));
			pipe(e); fresh(pg, b, s); write(e[1], b, P); read(e[0], away, P); close(e[0]); close(e[1]); MUST(!memcmp(b, away, P));
			MUST(mremap(away, P, P, MREMAP_MAYMOVE | MREMAP_FIXED, p) == p);
			munmap(away + P, 2 * sizeof b - P);
		} else fail("mremap", pg, way);
		break; }
	case 16: { pipe(e); fresh(pg, b, s); write(e[1], b, P); struct iovec v = {p, P};
		if (vmsplice(e[0], &v, 1, 0) != P) read(e[0], p, P);
		close(e[0]); close(e[1]); break; }
	case 17: mlock(p, P); check(pg, "locked", way); munlock(p, P); break;
	case 18: madvise(p, P, 23 /* POPULATE_WRITE */); mprotect(p, P, 0); mprotect(p, P, 3); break;
	case 19: { *(volatile int *)b = *(volatile int *)p; int was = *(int *)b;
		MUST(syscall(SYS_futex, b, FUTEX_WAKE_OP_PRIVATE, 0, 0, p, FUTEX_OP(FUTEX_OP_ADD, 5, 0, 0)) >= 0); MUST(*(volatile int *)p == was + 5); fresh(pg, p, s); break; }
	case 20: { int f = open("/scratch", O_RDWR | O_CREAT, 0600); // A file of the disk.
		fresh(pg, b, s); off_t o = (off_t)gettid() % 1000 * P; pwrite(f, b, P, o); MUST(pread(f, p, P, o) == P); close(f); break; }
	case 21: pipe(e); write(e[1], p, P); read(e[0], b, P); MUST(!memcmp(b, p, P)); close(e[0]); close(e[1]); break;
	}
	for (int i = 0; i < RUN; i++) check(first + i, "after", way);
}

static int steps;
static void *work(void *seed) {
	u64 s = (u64)seed;
	for (int i = 0; i < steps && !wrong; i++) {
		int run = next(&s) % (N / RUN);
		while (atomic_exchange(&busy[run], 1)) sched_yield();
		change(run * RUN, &s);
		busy[run] = 0;
	}
	return 0;
}
// look keeps faulting beside the writers, and checks what they wrote from another thread.
static void *look(void *seed) {
	u64 s = (u64)seed;
	while (!stop) {
		int pg = next(&s) % N;
		if (!atomic_exchange(&busy[pg / RUN], 1)) { check(pg, "looking", -1); busy[pg / RUN] = 0; }
		if (pg % 64 == 0) usleep(100);
	}
	return 0;
}
static void threads(u64 s, int count) {
	pthread_t t[THREADS + 1];
	steps = count; stop = 0;
	for (int i = 0; i <= THREADS; i++) pthread_create(&t[i], 0, i < THREADS ? work : look, (void *)next(&s));
	for (int i = 0; i <= THREADS; i++) { stop = i == THREADS; pthread_join(t[i], 0); }
}
// fuzz sometimes forks. Parent and child then both write, and the parent goes on as the pages' only owner.
static void fuzz(u64 s, int count) {
	pid_t c = -1; int status;
	char *why = mmap(0, P, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	if (next(&s) % 3 == 0 && !(c = fork())) {
		isKid = 9; threads(s + 1, count / 4); verify("child");
		if (wrong) strcpy(why, wrong);
		else if (next(&s) % 2) execl("/guest", "guest", "quit", NULL);
		_exit(wrong != 0);
	}
	threads(s, count / 8);
	if (c > 0 && (waitpid(c, &status, 0) != c || status)) fail(why, status, -1);
	munmap(why, P);
	threads(s + 2, count);
}
static u64 obey(const char *path, char *text) {
	u64 seed, sum = 0; int count;
	only = -1;
	if (sscanf(path, "/fuzz/%lu/%d/%d", &seed, &count, &only) >= 2) fuzz(seed * 3 + isKid, count);
	else if (!strncmp(path, "/verify", 7)) verify("verify");
	for (int pg = 0; pg < N; pg++) sum = sum * 1000003 + ver[pg];
	if (wrong) strcpy(text, wrong); else sprintf(text, "%lx ", sum);
	return sum;
}

int main(int argc, char **argv) {
	if (argc > 1) return 0;
	char path[256], text[256], all[1024], in[4096];
	u64 s = 1;
	heap = mmap((void *)(1L << 42), (size_t)N * P, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
	low = (char *)(((u64)sbrk((BRK + 1) * P) + P - 1) & -P);
	sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = onSignal, .sa_flags = SA_SIGINFO | SA_ONSTACK}, 0);
	for (int pg = 0; pg < N; pg++) fresh(pg, at(pg), &s);
	// One lasting child shares the first half of the heap with this process, and one shares none of it.
	for (int k = 0; k < KIDS; k++) {
		int e[2]; socketpair(AF_UNIX, SOCK_SEQPACKET, 0, e);
		if (!fork()) {
			isKid = k + 1;
			for (int pg = k ? 0 : N / 2; pg < N; pg++) fresh(pg, at(pg), &s);
			write(e[1], "", 1);
			while (read(e[1], path, sizeof path) > 0) { obey(path, text); write(e[1], text, sizeof text); }
			_exit(0);
		}
		close(e[1]); kids[k] = e[0]; read(e[0], in, 1);
	}
	int l = socket(AF_INET, SOCK_STREAM, 0);
	bind(l, (void *)&(struct sockaddr_in){AF_INET, htons(8080)}, sizeof(struct sockaddr_in)); listen(l, 16);
	for (;;) {
		int c = accept(l, 0, 0), n = 0, got;
		if (c < 0) continue;
		in[0] = 0;
		while (!strstr(in, "\r\n\r\n") && (got = read(c, in + n, sizeof in - 1 - n)) > 0) in[n += got] = 0;
		if (sscanf(in, "%*s %255s", path) == 1) {
			for (int k = 0; k < KIDS; k++) write(kids[k], path, sizeof path);
			obey(path, all);
			for (int k = 0; k < KIDS; k++) strcat(all, read(kids[k], text, sizeof text) > 0 ? text : "WRONG a child has died");
			dprintf(c, "HTTP/1.1 %d X\r\nConnection: close\r\nContent-Length: %zu\r\n\r\n%s", strstr(all, "WRONG") ? 500 : 200, strlen(all), all);
		}
		close(c);
	}
}
