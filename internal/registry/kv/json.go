package kv

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

func EncodeJSON(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err) // Marshal fails only for a type that JSON cannot hold.
	}
	return b
}

func DecodeJSON[T any](row *mvccpb.KeyValue) (v T, err error) {
	if err := json.Unmarshal(row.Value, &v); err != nil {
		return v, fmt.Errorf("the registry's key %q is damaged: %w", row.Key, err)
	}
	return v, nil
}

func DecodeAll[T any](kvs []*mvccpb.KeyValue, decode func(*mvccpb.KeyValue) (T, error)) ([]T, error) {
	values := make([]T, len(kvs))
	for i, row := range kvs {
		var err error
		if values[i], err = decode(row); err != nil {
			return nil, err
		}
	}
	return values, nil
}
