package sim

import (
	"sync"
	"sync/atomic"
)

// threadPool runs batches of tasks. The caller works too, and waits only for
// tasks that have started: a helper that the kernel does not schedule delays nothing.
type threadPool struct {
	helperCount int
	batches     chan *taskBatch
}

type taskBatch struct {
	runTask   func(index int)
	isClaimed []atomic.Bool
	remaining sync.WaitGroup
}

func newThreadPool(threadCount int) *threadPool {
	pool := &threadPool{helperCount: threadCount - 1, batches: make(chan *taskBatch, threadCount)}
	for range pool.helperCount {
		go func() {
			for batch := range pool.batches {
				batch.runUnclaimed()
			}
		}()
	}
	return pool
}

func (p *threadPool) close() { close(p.batches) }

// runTasks calls runTask with each index below taskCount, lowest first, and returns when all have ended.
func (p *threadPool) runTasks(taskCount int, runTask func(index int)) {
	batch := &taskBatch{runTask: runTask, isClaimed: make([]atomic.Bool, taskCount)}
	batch.remaining.Add(taskCount)
	for range p.helperCount - len(p.batches) {
		p.batches <- batch
	}
	batch.runUnclaimed()
	batch.remaining.Wait()
}

func (b *taskBatch) runUnclaimed() {
	for index := range b.isClaimed {
		if !b.isClaimed[index].Load() && !b.isClaimed[index].Swap(true) {
			b.runTask(index)
			b.remaining.Done()
		}
	}
}
