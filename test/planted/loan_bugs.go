package main

const (
	loanPatch      = "0640-borrowed-pages.patch"
	eachWayToWrite = "TestEachWayToWriteABorrowedPageShowsInThatGuestAlone/watched"
	samePages      = "TestPagesThatCountAsTheSameInTwoActorsHaveTheSameBytes"
)

// loanBugs are in the sharing of memory among guests.
var loanBugs = []bug{
	{
		promise: 1, name: "loan-is-not-sealed",
		step:   "loan: nobody can change the file",
		test:   "TestNoDescriptorOrMappingCanChangeTheFile",
		in:     "Make",
		sound:  `unix.F_SEAL_WRITE | unix.F_SEAL_SHRINK`,
		broken: `unix.F_SEAL_SHRINK`,
	},
	{
		promise: 1, name: "loan-outlasts-an-install",
		step:   "loan: a page is no longer lent once its install has begun",
		test:   "TestAPageIsNoLongerLentOnceItsInstallHasBegun",
		in:     "beginInstall",
		sound:  `b.writing |= part.set; p.stopLendingLocked(part.n, b, part.set)`,
		broken: `b.writing |= part.set`,
	},
	{
		promise: 1, name: "loan-has-lowered-pages",
		step:   "loan: a page that is absent again is not lent",
		test:   "TestAPageThatIsAbsentAgainOrWasFreedIsNotLent",
		in:     "considerLoan",
		sound:  `b.lent = set & b.pristine`,
		broken: `b.lent = set & b.absent`,
	},
	{
		promise: 1, name: "loan-has-freed-pages",
		step:   "loan: a page that was freed is not lent",
		test:   "TestAPageThatIsAbsentAgainOrWasFreedIsNotLent",
		in:     "clearAbsentLocked",
		sound:  `p.stopLendingLocked(n, b, set); b.absent &^= set`,
		broken: `b.absent &^= set`,
	},
	{
		promise: 1, name: "loan-ignores-patches",
		step:   "loan: a page with another patch is not the same",
		test:   samePages,
		in:     "SameMemory",
		sound:  `range []index.Space{index.Memory, index.Patches} { var differing`,
		broken: `range []index.Space{index.Memory} { var differing`,
	},
	{
		promise: 1, name: "loan-confuses-siblings-packs",
		step:   "loan: the same place in a sibling's own pack is another page",
		test:   samePages,
		in:     "SameMemory",
		sound:  `isCommon[p.Serial] = packs[p.Serial].ID == p.ID && packs[p.Serial].Salt == p.Salt`,
		broken: `isCommon[p.Serial] = packs[p.Serial].Serial == p.Serial`,
	},
	{
		promise: 1, name: "loan-has-own-pages",
		step:   "loan: the file has nothing that one borrower wrote",
		test:   samePages,
		in:     "InheritedMemory",
		sound:  `isOwn[p.Serial] = p.ID.Owner == s.owner`,
		broken: `isOwn[p.Serial] = false`,
	},
	{
		promise: 1, name: "loan-crosses-owners",
		step:   "loan: each owner has a file of its own",
		test:   "TestANodeHoldsCommonMemoryOnceForEachOwner",
		in:     "kinOf",
		sound:  `kin.Owner = rt.TenantOf(rec.ID).ID`,
		broken: `kin.Owner = ""`,

		runsProgram: true,
	},
	{
		promise: 1, name: "borrowed-page-stays-mapped",
		step:   "loan: a system call's write removes the loan's mapping",
		test:   eachWayToWrite,
		sound:  `	mm.unmapASLocked(hull)`,
		broken: `	_ = hull`,

		sandboxPatch: loanPatch,
	},
	{
		promise: 1, name: "borrowed-page-stays-mapped-in-readv",
		step:   "loan: so does a write to several buffers",
		test:   eachWayToWrite,
		sound:  `mm.recallLocked(ars.Head(), at)`,
		broken: `_ = at`,

		sandboxPatch: loanPatch,
	},
	{
		promise: 1, name: "shared-mapping-borrows",
		step:   "loan: only private pages are mapped from it",
		test:   eachWayToWrite,
		sound:  `if !pma.private || pma.huge`,
		broken: `if pma.file != mm.mf || pma.huge`,

		sandboxPatch: loanPatch,
	},
}
