import assert from 'node:assert/strict'
import { describe, it } from 'node:test'
import { Sandbox } from '@e2b/code-interpreter'
import { eventually, move, patience, run, unhurried } from '../rig.mjs'

const slow = { requestTimeoutMs: 3 * patience }

async function create(t, options) {
  const box = await Sandbox.create({ timeoutMs: 3_600_000, ...slow, ...options })
  t.after(() => box.kill())
  return [box, (code, more) => box.runCode(code, { ...unhurried, ...more })]
}

describe('the interpreter', { concurrency: true }, () => {
  it('hides no error, and changes no value', async (t) => {
    const [, code] = await create(t)
    const half = await code('print("cut \\ud83d"); raise ValueError("\\ud83d")')
    const magic = await code('%nosuch')
    const first = async (text) => (await code(text)).results[0]
    const table = await first(`import pandas as pd, matplotlib.pyplot as plt
pd.DataFrame([[1.5e-15, 2, pd.Timestamp("2020-01-01 00:00:00.123456")]], columns=["a", "a", "t"])`)
    const bars = await first('plt.bar([20240101, 20240102], [3, 4]); plt.show()')
    const days = await first('pd.Series([1, 2, 3], pd.date_range("2024-01-01", periods=3)).plot(); plt.show()')
    const places = async (plot) => {
      const { chart } = await first(`import numpy as np; ${plot}; plt.show()`)
      return [chart?.x_scale, ...chart?.elements.flatMap((e) => e.points?.map(([x]) => x) ?? e.label) ?? []]
    }
    assert.deepEqual([
      await places('pd.Series([1, 2], pd.date_range("2024-01-31", periods=2, freq="M")).plot()'),
      await places('pd.Series([1, 2], pd.date_range("2024-01-31", periods=2, freq="M")).plot(x_compat=True)'),
      await places('pd.Series([1, 2], pd.period_range("1500-01-01", periods=2, freq="D")).plot()'),
      await places('plt.plot(pd.to_datetime(["2024-01-01", None]), [1, 2])'),
      await places('plt.bar(np.float32([0.1, 1234.56]), 1); plt.bar([1e-5, 2**30, 1700000000000001], 1)'),
    ], [
      ['categorical', '2024-01-01/2024-01-31', '2024-02-01/2024-02-29'],
      ['datetime', '2024-01-31T00:00:00+00:00', '2024-02-29T00:00:00+00:00'],
      ['datetime', '1500-01-01T00:00:00', '1500-01-02T00:00:00'],
      ['datetime', '2024-01-01T00:00:00+00:00', null],
      ['linear', '0.1', '1234.56', '1e-05', '1073741824', '1700000000000001'],
    ])
    const nested = await first('pd.DataFrame({"a": [[pd.NaT, {"b": 1.5e-15}]]})')
    const signals = await code(`import os, signal
signal.signal(signal.SIGUSR1, lambda *_: None)
for _ in range(3000): os.kill(os.getpid(), signal.SIGUSR1)`)
    assert.deepEqual([nested.data, signals.logs.stderr], [{ a: [[null, { b: 1.5e-15 }]] }, []])
    assert.deepEqual({
      half: [half.logs.stdout.join(''), half.error?.name],
      magic: magic.error?.name,
      table: table.data,
      bars: bars.chart.elements.map((bar) => bar.label),
      day: days.chart.elements[0].points[1],
    }, {
      half: ['cut \ud83d\n', 'ValueError'],
      magic: 'UsageError',
      table: { a: [1.5e-15], 'a.1': [2], t: ['2020-01-01T00:00:00.123456'] },
      bars: ['20240101', '20240102'],
      day: ['2024-01-02T00:00:00', 2],
    })
  })

  it('interrupts a run that awaits', async (t) => {
    const [, code] = await create(t)
    await code('import asyncio; slept = False')
    // The timer wakes the event loop, so that a kernel which misses the interrupt gives a wrong answer, and does not hang.
    const nap = 'timer = asyncio.get_running_loop().call_later(45, lambda: globals().update(slept=True))\n' +
      'try: await asyncio.sleep(3600)\nfinally: timer.cancel()'
    await assert.rejects(code(nap, { timeoutMs: 3000 }), /timed out/)
    assert.equal((await code('slept')).text, 'False')
  })

  it('gives results, output, errors and charts', async (t) => {
    const [box, code] = await create(t, { envs: { KEPT: 'sandbox' } })
    const first = await code('import os, sys; print("é" * 100000); print("oh", file=sys.stderr); {"a": [1, float("nan")]}')
    assert.deepEqual([first.logs.stdout.join(''), first.logs.stderr.join('')], ['é'.repeat(100000) + '\n', 'oh\n'])
    assert.deepEqual([first.results[0].json, first.executionCount], [{ a: [1, null] }, 1])
    const { error } = await code('1 / 0')
    assert.deepEqual([error.name, error.value], ['ZeroDivisionError', 'division by zero'])
    assert.match(error.traceback, /1 \/ 0/)
    assert.equal((await code('os.environ["KEPT"]', { envs: { KEPT: 'run' } })).text, "'run'")
    assert.equal((await code('os.environ["KEPT"], os.getcwd()')).text, "('sandbox', '/home/user')")
    assert.equal((await code(`len("${'x'.repeat(300_000)}")`)).text, '300000')
    await assert.rejects(code('1', { language: 'r' }), /no Jupyter kernel for 'r'/)

    const [table] = (await code('import pandas; pandas.DataFrame({"n": [1, 2]})')).results
    assert.deepEqual([table.data, table.html.includes('<table')], [{ n: [1, 2] }, true])
    const [figure] = (await code(`import matplotlib.pyplot as plt
_, (a, b, c, d, e) = plt.subplots(5)
a.plot([1, 2], [3, 4], label="up"); a.set_xlabel("Time (s)")
b.scatter([1], [2]); c.bar(["x", "y"], [5, 6]); d.pie([1, 3], labels=["p", "q"]); e.boxplot([1, 2, 3, 4, 50])
plt.show()`)).results
    assert.equal(Buffer.from(figure.png, 'base64').toString('latin1', 1, 4), 'PNG')
    assert.equal(figure.chart.elements[0].x_unit, 's')
    assert.deepEqual(figure.chart.elements.map((chart) => [chart.type, chart.elements.at(-1)]), [
      ['line', { label: 'up', points: [[1, 3], [2, 4]] }],
      ['scatter', { label: 'Group 0', points: [[1, 2]] }],
      ['bar', { label: 'y', value: 6, group: 'Group 0' }],
      ['pie', { label: 'q', angle: 270, radius: 1 }],
      ['box_and_whisker', { label: '1', min: 1, first_quartile: 2, median: 3, third_quartile: 4, max: 4, outliers: [50] }],
    ])

    for (const headers of [{}, { 'E2b-Traffic-Access-Token': box.trafficAccessToken }]) {
      assert.equal((await fetch(`https://${box.getHost(49999)}/execute`, { method: 'POST', headers, body: '{"code":"1"}' })).status, 403)
    }
    assert.equal((await fetch(`https://${box.getHost(49999)}/contexts`)).status, 403)
  })

  it('keeps its contexts through a pause, and a run through a move', async (t) => {
    const [box, code] = await create(t)
    const context = await box.createCodeContext({ cwd: '/tmp', ...slow })
    await code('x = "first"')
    await code('import os; x = os.getcwd()', { context })
    await box.pause(slow)
    await box.connect({ timeoutMs: 3_600_000, ...slow })
    let begun = false
    const running = code('import os, time\nprint("before", flush=True)\nwhile not os.path.exists("go"): time.sleep(.1)\nprint("after")\nx',
      { onStdout: () => { begun = true } })
    await eventually('the run has begun', () => begun)
    await move(box)
    await run(box, 'touch go')
    const moved = await running
    assert.deepEqual([moved.logs.stdout.join(''), moved.text], ['before\nafter\n', "'first'"])
    assert.equal((await code('x', { context })).text, "'/tmp'")

    await box.restartCodeContext(context)
    assert.equal((await code('x', { context })).error.name, 'NameError')
    assert.deepEqual((await box.listCodeContexts()).at(-1), context)
    await box.removeCodeContext(context)
    await assert.rejects(code('x', { context }), /there is no context/)
  })

  it('outlives a timeout, and the death of its processes', async (t) => {
    const [[box, code], [, other]] = await Promise.all([create(t), create(t)])
    const draw = 'import random; x = 1; random.random()'
    assert.notEqual((await code(draw)).text, (await other(draw)).text)
    await assert.rejects(code('import time; time.sleep(10000)', { timeoutMs: 500 }), /timed out/)
    assert.equal((await code('x')).text, '1')
    assert.equal((await code('import os; os._exit(1)')).error.name, 'KernelDied')
    assert.equal((await code('x')).error.name, 'NameError')
    await run(box, 'pkill -9 python; while pgrep python; do sleep .1; done')
    assert.equal((await code('1 + 1')).text, '2')
  })

  it('interrupts an endless run that a pause has broken off', async (t) => {
    const [box, code] = await create(t)
    const brokenOff = assert.rejects(code('import time; x = 1; open("begun", "w").close(); time.sleep(10000)'))
    await run(box, 'until [ -e begun ]; do sleep .1; done')
    await box.pause(slow)
    await brokenOff
    await box.connect({ timeoutMs: 3_600_000, ...slow })
    assert.equal((await code('x', { timeoutMs: patience })).text, '1')
  })

  it('outlives the end of the call that started it, and gives all the output of a subprocess', async (t) => {
    const [box, code] = await create(t)
    await run(box, 'pkill -9 python; while pgrep python; do sleep .1; done')
    // A timeout kills the call, and all that descends from it.
    const parent = await code('import psutil; " ".join(psutil.Process().parent().parent().cmdline())')
    assert.doesNotMatch(parent.text, /call\.py/)

    const printed = async (script, more = '') => {
      const { logs, error } = await code(`import subprocess, sys; subprocess.run(${JSON.stringify(script)}, shell=True${more})`)
      assert.ifError(error)
      return logs.stdout.join('') + logs.stderr.join('')
    }
    assert.equal(await printed(`printf ${'語'.repeat(1000)}`), '語'.repeat(1000))
    assert.equal(await printed("printf 'a\\377b' >&2"), 'a\ufffdb')
    assert.equal(await printed('echo passed on', ', stdout=sys.stdout'), 'passed on\n')
    for (let i = 0; i < 10; i++) assert.equal((await printed('seq 50000')).length, 288894)

    // This stops the thread that reads the pipe, as a busy machine might. The end of the run must not rely on it.
    const stopped = await code(`import threading
drain = sys.stdout.drain
sys.stdout.drain = lambda final: drain(final) if final else threading.Event().wait()`)
    assert.ifError(stopped.error)
    assert.equal(await printed('echo last'), 'last\n')
  })
})
