package core

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
)

// collectReachableTypes adds start and the types of this package that its fields lead to. It stops at raftView.
func collectReachableTypes(start reflect.Type, reachable map[reflect.Type]bool) {
	if reachable[start] || start == reflect.TypeFor[raftView]() {
		return
	}
	reachable[start] = true
	switch start.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		collectReachableTypes(start.Elem(), reachable)
	case reflect.Struct:
		if start.PkgPath() != reflect.TypeFor[Machine]().PkgPath() {
			return
		}
		for field := range start.Fields() {
			collectReachableTypes(field.Type, reachable)
		}
	}
}

func TestPoliciesReachRaftOnlyThroughTheReadOnlyView(t *testing.T) {
	forbiddenTypes := []reflect.Type{
		reflect.TypeFor[Machine](), reflect.TypeFor[localState](), reflect.TypeFor[replica](),
		reflect.TypeFor[raftAdapter](), reflect.TypeFor[tail](), reflect.TypeFor[Host](),
		reflect.TypeFor[raftDriver](), reflect.TypeFor[electionDriver](),
	}
	for _, policy := range []any{roundTripMatrix{}, monitor{}, placement{}, router{}, campaignOrder{}} {
		reachable := map[reflect.Type]bool{}
		collectReachableTypes(reflect.TypeOf(policy), reachable)
		assert.True(t, reachable[reflect.TypeFor[peer]()], "the search does not follow the fields of %T", policy)
		for _, forbidden := range forbiddenTypes {
			assert.False(t, reachable[forbidden], "%T has a field that leads to %v", policy, forbidden)
		}
	}
}
